# Where the time goes

**The question.** With 100,000 stations on four groups of five witnesses, where does an epoch's time go, in calm and after a power cut and a witness's death? One machine cannot run a tenth of that.
