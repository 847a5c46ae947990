# Plots a file of timeline.py: gnuplot -c timeline.gnuplot FILE.csv > FILE.svg
set terminal svg size 1000,360 background "white" noenhanced
set datafile separator comma
set key above autotitle columnheader
set autoscale xfix
set xlabel "scheduled start, s"
set ylabel "commit latency, ms"
set logscale y
set grid ytics
set y2range [0:1]
set y2tics
set ytics nomirror
plot ARG1 using 2:7 axes x1y2 with fillsteps fill solid noborder linecolor "#ffe0b0", \
     "" using 2:6 with lines linecolor "#d03030", \
     "" using 2:5 with lines linecolor "#3060c0", \
     "" using 2:4 with lines linecolor "#208040"
