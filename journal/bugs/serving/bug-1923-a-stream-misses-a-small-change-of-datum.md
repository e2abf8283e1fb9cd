# Bug 1923: a Python stream gives a reading on the old datum, though it has an honest source

**Found by** an independent test of the fix of bug 1852.

**How it shows.** A change of datum moves the level by 3 m. The faster of two sources leaves the datum out of its events. The stream gives the first new reading on the old datum. The later ones are right. With a change of 250 m, all are.

**Cause.** `ProvedDatums.name` asks nobody while the epochs follow each other, the level moves by 10 m at most, and the copies at hand agree with the old voucher. The honest copy comes after the reading was given. The client's README says that `stream` proves the datum by the witnesses' word, and bug 1852 leaves open only a client with no honest source.

**The first fix** asked the witnesses whenever the level moved by over 20 mm, and so missed a smaller change. It took one question for each reading to be too dear for a long replay. That was a wrong guess: an answer covers every reading that had come before the question.

**Fix.** The client remembers the newest epoch that has had a proof, and asks for any later one. The proof is the witnesses' word, or else 15 reports on the voucher's scale. Both thresholds, of 20 mm and 10 m, are gone.

**Cost.** A live stream puts one question in each epoch, and a replay one in all. One lying witness no longer delays anything, since the other answers suffice. A client that has had a proof waits while it can get no further one.

**Test.** `test_a_stream_proves_each_readings_datum_however_little_the_level_moves` and `test_a_stream_proves_a_small_change_of_datum`.
