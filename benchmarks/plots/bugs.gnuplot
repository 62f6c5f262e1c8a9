# A row for each planted bug. A hollow mark is a search that gave up there, so the truth lies further right.
rows = "< tail -n +2 " . data . " | sort -t, -k4,4g"
stats rows using 2 nooutput
set terminal svg size 860, 130 + 17 * STATS_records
set output picture

set logscale x
set xlabel "CPU seconds to find it"
set yrange [-0.7:STATS_records - 0.3]
set ytics font ",11" scale 0
set key above horizontal samplen 1 reverse Left

plot rows using 2:0:($4 - $2):(0):ytic(1) with vectors nohead linecolor rgb "#bbbbbb" notitle, \
  rows using ($3 > 0 ? $2 : NaN):0 linetype 1 pointsize 0.7 title "Piece by piece", \
  rows using ($3 > 0 ? NaN : $2):0 linetype 1 pointtype 6 pointsize 0.7 notitle, \
  rows using ($5 > 0 ? $4 : NaN):0 linetype 3 pointtype 7 pointsize 0.7 title "The whole system", \
  rows using ($5 > 0 ? NaN : $4):0 linetype 3 pointtype 6 pointsize 0.7 title "Not found by then"
