# Plots a peak day: gnuplot -c timeline.gnuplot peak-day.csv, with phases.csv beside that file.
phases = system("dirname '" . ARG1 . "'") . "/phases.csv"
set terminal svg size 1000,360 background "white" noenhanced
set datafile separator comma
set key top left horizontal autotitle columnheader
stats ARG1 using 2 nooutput
set xrange [0:STATS_max]
set link x2
set x2tics () left
set grid x2tics ytics
set rmargin 6
set xlabel "scheduled start, s"
set ylabel "latency, ms"
set logscale y
plot ARG1 using 2:6 with lines linecolor "#d03030", \
     "" using 2:5 with lines linecolor "#3060c0", \
     "" using 2:4 with lines linecolor "#208040", \
     200 title "target" dashtype 2 linecolor "black", \
     phases using 2:(NaN):x2ticlabels(1) axes x2y1 notitle
