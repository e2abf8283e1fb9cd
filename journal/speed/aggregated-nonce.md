# One aggregated nonce, and commitments without a subgroup test

**The problem.** A call carried 16 commitments, 1,040 bytes, and each signer tested their 32 points for torsion. Among `patient` liars a station
answered many calls an epoch. Coordinators also tested every offer, and decoded each list again to examine it and to add it up.

**The floor.** A share needs two multiplications of the base point for the next nonce, and one of the binding point: about 70 µs. A call needs two points and the seats.

**Method.** CPU is the time in curve and threshold code under `Signer` or `Coordinator`, from `perf` stacks of `basin-sim measure`, in ms an epoch.
The builds ran side by side on a crowded EPYC, without LTO, on seeds 1001 to 1003: 60 healthy epochs on `cellular`, and 30 among 14 `patient` liars on `field`.
A station's mean includes the liars. Bytes are the simulator's, on seed 1000, over 100 and 400 epochs, before the datagrams and the sparing of copies.

| Each on top of the last | RFC 9591 | An eighth of each point | FROST3 |
|---|--:|--:|--:|
| Station, healthy | 1.20, 1.09, 1.12 | 0.92, 0.80, 0.79 | 0.30, 0.23, 0.22 |
| Station, `patient` | 10.5, 15.5, 7.7 | 6.3, 6.7, 3.5 | 0.95, 1.16, 0.79 |
| Witness, healthy | 1.49, 1.36, 1.47 | 0.44, 0.43, 0.37 | 0.07, 0.11, 0.17 |
| Witness, `patient` | 13.7, 21.7, 10.1 | 9.3, 11.9, 5.5 | 1.5, 2.3, 1.3 |
| Station KB, healthy | 9.8 | the same messages | 8.9 |
| Station KB, `patient` | 35.7 | the same messages | 26.0 |

The middle column is the commit "Send an eighth of each nonce commitment". It keeps the RFC's shares, but must encode all 32 points again to hash them, and saves no byte.
The next commit replaced it. That one also decodes lazily and checks shares in sums, and those two were not measured apart from it.

`cargo run --release -p basin-threshold --example costs` gives, in µs: a nonce 31, a nonce and a share 94, beginning an attempt 178, a good sum 51,
15 shares of a stalled attempt 81, one bad share among 16 534, and 13 bad ones 1,290.

**Chosen:** FROST3, with the cofactor form. [cryptography.md](../../docs/cryptography.md) defines it. Our own ciphersuite, 132 lines, went.
`frost-core` now only draws the nonces for signing: its share function needs a binding factor that a caller cannot construct.
The papers themselves could not be opened. What the document says of their theorems is from the draft of BIP 445 and from memory, and a review should check it against them.

**What had to change besides.**

- A sum does not show a signer that its nonce is in it. A repeated call would have used up the next nonce for a bad share, and had an honest station barred. So each call names the nonce.
- The simulator's judge held that liars need every honest signer that a request lists. With one binding factor they need any two.
  It now counts a reading as signed once liars and leaked shares make the threshold, under any requests. Whatever it found before, it still finds.
- The judge checks a liar's share against the commitment that it overheard, since the call no longer has it.

**Not built.** Carrying an unused nonce over to the next epoch would save 0.1 ms at most, and a copy of a station's memory would then always hold a live nonce.

**A wrong guess.** Three real basins side by side on two cores were meant to share the noise. They overloaded each other, and under `patient` all three missed epochs, so those runs say nothing.

**Tests replaced.**

| Was | Is |
|---|---|
| `nonces_and_shares_are_those_of_the_standard_ciphersuite` | The vectors, and `interop/test_cryptography.py` |
| `nobody_lists_or_signs_beside_a_commitment_with_torsion` | `torsion_in_a_commitment_changes_no_byte_of_the_signature`, over the same 64 cases |
| `every_bad_share_is_named` | `every_bad_share_is_named_and_no_good_one_whichever_have_come`, and `a_share_fits_only_its_own_message_signers_sum_and_nonce` |
| `nobody_signs_a_list_with_a_stranger_or_a_malformed_commitment` | `nobody_signs_among_too_few_or_with_a_stranger_or_unlisted_or_off_the_curve`. A sum of small order is now signed: `a_liar_that_cancels_the_others_commitments_is_named_alone` |
