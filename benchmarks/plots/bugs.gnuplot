# A mark for each planted bug. A hollow one is a search that gave up there, so the truth lies further out.
set terminal svg size 620, 520
set output picture
set logscale xy
set xrange [3:1000]
set yrange [3:1000]
set xlabel "Piece by piece: median CPU seconds to find it"
set ylabel "The whole system, on its better cluster"
set key bottom right samplen 1
set label "The pieces\nare sooner" at 3.5, 170 textcolor rgb "#666666"
set label "The whole\nis sooner" at 300, 25 textcolor rgb "#666666"

plot x linecolor rgb "#bbbbbb" notitle, \
  data skip 1 using 2:($3 == 1 && $5 == 1 ? $4 : NaN) linetype 1 pointsize 0.7 title "Both find it", \
  data skip 1 using 2:($3 == 1 && $5 == 0 ? $4 : NaN) linetype 1 pointtype 6 pointsize 0.7 title "Only the pieces", \
  data skip 1 using 2:($3 == 0 && $5 == 1 ? $4 : NaN) linetype 3 pointtype 6 pointsize 0.7 title "Only the whole", \
  data skip 1 using 2:($3 == 0 && $5 == 0 ? $4 : NaN) linetype 2 pointtype 2 pointsize 0.7 title "Neither"
