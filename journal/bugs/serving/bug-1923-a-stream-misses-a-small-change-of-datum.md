# Bug 1923: a Python stream gives a reading on the old datum, though it has an honest source

**Found by** an independent test of the fix of bug 1852.

**How it shows.** A change of datum moves the level by 3 m. The faster of two sources leaves the datum out of its events. The stream gives the first new reading on the old datum. The later ones are right. With a change of 250 m, all are.

**Cause.** `ProvedDatums.name` asks nobody while the epochs follow each other, the level moves by 10 m at most, and the copies at hand agree with the old voucher. The honest copy comes after the reading was given. The client's README says that `stream` proves the datum by the witnesses' word, and bug 1852 leaves open only a client with no honest source.

**Fix.** The stream asks the witnesses whenever the level moves by over 20 mm. If one then knows a later roster, it waits up to 6 s for the voucher. A lying witness can so delay each such reading by that long. To ask for every reading would cost a long replay a round trip for each, and was not built.

**Left.** Beside a faster lying source, a change of datum that moves the level by 20 mm or less still gives one reading under the old name.

**Test.** `test_a_stream_proves_a_small_change_of_datum`.
