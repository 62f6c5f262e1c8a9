# A mark for each run, and a line through the median run at each offered rate.
systems = "current first ignite ignite-batched"
titles = "Piecewise 'Its first version' 'Ignite 2.18' 'Ignite, with transfers batched'"
ceiling = 1000

# By offered rate, and then by p99, with anything slower than the ceiling drawn on it.
runs(name) = sprintf("< awk -F, -v OFS=, '$1 == \"%s\" && $8 != \"WRONG\" \
  {print $2, ($5 == \"inf\" || $5 > %d ? %d : $5)}' %s | sort -t, -k1,1n -k2,2n", \
  name, ceiling, ceiling, data)
medians(name) = runs(name) . " | awk -F, -v OFS=, '{if (!n[$1]++) rate[k++] = $1; p[$1, n[$1]] = $2} \
  END {for (i = 0; i < k; i++) print rate[i], p[rate[i], int(n[rate[i]] / 2) + 1]}'"

set logscale xy
set xlabel "Transfers offered each second (Zipf 0.99, three synced copies)"
set ylabel "p99 of all requests, ms"
set xtics ("500" 500, "1,000" 1e3, "2,000" 2e3, "5,000" 5e3, "10,000" 1e4, "20,000" 2e4, \
  "40,000" 4e4, "100,000" 1e5, "200,000" 2e5)
set ytics (2, 5, 10, 20, 50, 100, 200, 500, "1,000+" ceiling)
set autoscale xfix
set offsets graph 0.04, graph 0.04, 0, 0
set yrange [2:ceiling * 1.2]
set key above horizontal samplen 2 reverse Left width -5
set arrow from graph 0, first 50 to graph 1, first 50 nohead dashtype 2 linecolor rgb "#333333"
set label "the limit" at graph 0.01, first 60 textcolor rgb "#333333"

plot for [i = 1:4] medians(word(systems, i)) with lines linetype i title word(titles, i), \
  for [i = 1:4] runs(word(systems, i)) with points linetype i pointsize 0.55 notitle
