# One group through the faults

**The question.** Without the allowance for lateness, what does a group of 834 reaches lose when a witness dies and a tenth of the stations lose power, and what are its witnesses doing then?
Do the quiet wait and the new parking bring that to 99.9% of the owed epochs on time? If so, do four such groups, with 100,080 stations, hold too?

One machine cannot answer it: the five witnesses alone have 40 cores, and on loopback a packet costs almost nothing. One group takes 16 machines of 8 cores.

**A second question.** In the first runs, epochs were lost while a host starved a machine of 2,500 stations, which real stations do not share. What do the old and the new build lose with twice as many machines of stations? That takes two groups of 26 machines.

**A third question.** In the first run of four groups, the cluster was ended before two slow relays had judged their records, so one group has no figure. What do 100,080 stations lose, with twice as many machines of stations? That takes 104 machines.
