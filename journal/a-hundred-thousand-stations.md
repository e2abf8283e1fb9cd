# A hundred thousand stations

**The question.** What stops five witnesses of 8 cores from founding and serving 1,000 reaches of 30 stations, now that they park, and what does a reach cost them over a real network?
And if they hold, do four such groups serve 100,000 stations?

One machine cannot answer it. The five witnesses alone need more than its 32 cores, and on loopback a packet costs almost nothing and is never lost.
