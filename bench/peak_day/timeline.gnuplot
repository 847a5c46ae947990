# Plots a peak day: gnuplot -c timeline.gnuplot peak-day.csv, with phases.csv beside that file.
phases = system("dirname '" . ARG1 . "'") . "/phases.csv"
set terminal svg size 1000,460 background "white" noenhanced
set datafile separator comma
set key autotitle columnheader
stats ARG1 using 2 nooutput
set xrange [0:STATS_max]
set link x2
set grid x2tics ytics
set lmargin 10
set rmargin 10
set multiplot

set origin 0,0.32
set size 1,0.68
set key at screen 0.5,0.345 center top horizontal maxrows 1
set x2tics () left
set format x ""
set ylabel "latency, ms"
set logscale y
plot ARG1 using 2:6 with lines linecolor "#d03030", \
     "" using 2:5 with lines linecolor "#3060c0", \
     "" using 2:4 with lines linecolor "#208040", \
     200 title "target for the maximum" dashtype 2 linecolor "black", \
     phases using 2:(NaN):x2ticlabels(1) axes x2y1 notitle

set origin 0,0
set size 1,0.32
unset logscale y
unset x2tics
set format x "%g"
set xlabel "scheduled start, s"
set ylabel "1,000 commits/s"
set yrange [0:*]
set ytics 20
plot ARG1 using 2:($3 / 1000) with lines linecolor "black" notitle
unset multiplot
