# What all the figures share. The colours stay apart for readers who confuse red and green.
set terminal svg size 860,420 font "Helvetica,Arial,sans-serif,14" background "white" noenhanced
set output picture
set datafile separator comma
set border 3 linecolor rgb "#666666"
set tics nomirror out textcolor rgb "#333333"
set grid linetype 1 linecolor rgb "#e6e6e6"
set linetype 1 linecolor rgb "#0072b2" linewidth 2 pointtype 7
set linetype 2 linecolor rgb "#777777" linewidth 2 pointtype 5
set linetype 3 linecolor rgb "#d55e00" linewidth 2 pointtype 9
set linetype 4 linecolor rgb "#e69f00" linewidth 2 pointtype 13
