# Commits, and waits, in steps of 100 ms around the kill.
set multiplot layout 2, 1 margins 0.12, 0.97, 0.14, 0.95 spacing 0.06
set datafile columnheaders
set xrange [-1:4]
set arrow from first 0, graph 0 to first 0, graph 1 nohead linetype 3 linewidth 1.5 front

set label 1 "the hottest shard's leader is killed" at first 0.04, graph 1.06 textcolor linetype 3
set format x ""
set yrange [0:*]
set format y "%.0s%c"
set ylabel "Commits a second"
plot data using 1:2 with steps linetype 1 notitle

unset label 1
set format x
set format y
set logscale y
set yrange [1:1000<*]
set xlabel "Seconds after the kill; a request counts when it was due"
set ylabel "Wait, ms" offset 1.5
set key top right horizontal samplen 2
plot data using 1:5 with steps linetype 4 title "longest", \
  data using 1:4 with steps linetype 1 title "p99", \
  data using 1:3 with steps linetype 2 title "p50", \
  50 linecolor rgb "#333333" linewidth 1 dashtype 2 title "the limit"
unset multiplot
