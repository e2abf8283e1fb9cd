# A review of the new cryptography

Cryptography that leaves a well-kept library needs a published proof, cross-checked vectors and an independent review.
This review is by a language model that wrote none of the code. It took under an hour, and is no audit by a human cryptographer.

| Piece | Verdict | Published proof | Vectors |
|---|---|---|---|
| FROST3, commitments in cofactor form | Kept, after one mend | For one sharing, and another key generation | Reproduced, before the mend and after |
| Half-aggregated reports | Kept | Yes | Reproduced |
| Sealed datagrams | Kept | For DTLS 1.3's records, which they follow | Added, but not for the exporter |
| Shares from excerpts | **Could lose the key.** Mended | None | None |

## Sources

**I read no paper's proof.** What I say of a theorem rests on its abstract, or on memory.

| Read | What it confirmed |
|---|---|
| The abstract of Chu, Gerhart, Ruffing and Schröder (Olaf) | FROST3 with a Pedersen key generation is proved unforgeable, under AOMDL, with random oracles |
| The first quarter of the draft BIP for FROST signing, and excerpts of its review (bitcoin/bips, pull request 2070) | Its binding factor hashes the signers. The review asks for a length before them, which Basin has |
| An excerpt of the review of secp256k1-zkp's pull request 138 | In MuSig2's proof, another challenge must mean another binding factor |
| The abstract, first lines and part of the related work of Chalkias, Garillot, Kondi and Nikolaenko | That it half-aggregates EdDSA, and no formula |
| Excerpts of the working groups' changes to DTLS 1.3 and QUIC, and a quotation of RFC 9147, 4.5.1 | The window moves only for a genuine packet. Forgeries must be counted |

I did not read ROAST, Chen and Zhao, "Robust Channels", ZIP 215 or the body of any RFC.
I wrote my own signing and half-aggregation in Python, from the manual, before I opened the authors' Python, but after I had read the Rust. All six vectors agreed. It is not kept, since `interop/` has one.

## Fault 1: lying witnesses could make up every share

A station checked its share against the settled sharing, and that sharing's key against its pin. Nothing checked the sharing's *threshold*: the sum of whole dealings had implied it.
With `t` commitments, anybody can choose `t − 1` shares and interpolate through the public key. Excerpts are not signed.
So three of four witnesses, with no lying station, could settle a sharing of 31 commitments, and give all 30 stations shares that say nothing of the key. All would confirm it, and then erase the real shares.

`k5_lying_witnesses_cannot_make_up_shares_for_a_quorum` makes that sharing for five stations, and all five saved their shares. It stops there, short of the erasure.
`Terms::combine_pieces` now refuses any other shape than the ceremony's. The test also shows what remains: one short of a quorum can be given made-up shares, which erases nothing.
To send whole dealings again would also have mended it, at 180 KB for a swap in place of 71.

## Fault 2: the binding factor did not hash the sharing

The manual said that a nonce serves one sharing. It serves one *slot*, and after a fork a slot can have two. Both gave the same `b`, `R` and `c`.
So a coordinator could learn the challenges of many open nonces, and then choose which key share answers each. Such a choice is what a ROS forgery needs.
Shares that are independent and secret give it no hold, but with excerpts the witnesses can know one of the two.
It would take a quorum of lying witnesses, and a station keeps only 32 nonces for each. I built no forgery.
`the_same_nonces_give_another_challenge_under_another_sharing` shows the choice. `b` now hashes the whole sharing, which is 481 more bytes of SHA-512.

## What held, by reading

- **Sixteen holders.** The signers are hashed into `b`. Honest shares can still serve with others than those listed, but `k` liars need `16 − k` of them. So any signature has a timely honest signer, as uniqueness needs.
  The guessing argument for that is sound, loose and Basin's own.
- **Blame in unweighted sums.** An honest share has no fault, the search ends only at a single faulty share, and a spoiled sum has one. Faults that cancel spoil nothing.
- **Half-aggregation.** The weights hash every `R`, key and text. Single checks, batches and aggregates all multiply by 8 and take the same encodings, so a report that a witness accepts cannot spoil its proposal.
  A level's digest does not cover its reports, so format 7's votes still count, and a test has such a permit. Its single signatures are checked only as a sum, and nothing takes one out.
- **`is_torsion_free`** multiplies by the integer `L − 1`, so it is exact. Its points are public.
- **Datagrams.** Keys are made once for each handshake and direction, the 64-bit counter cannot wrap, and a resent packet is the same bytes. Acknowledgements and tokens count only from new, genuine packets.
  An unproved address gets 16 bytes for at least 8. The path moves only to an address that received its token.
- **Excerpts** cause no complaint, so they open nothing and bar nobody. A collision of receipts takes 2⁶⁴ hashes within one plan, and only puts a complaint off.
- **Fewer sharings.** Each change that takes shares or parts away still causes one. A witness that joins gets parts of an independent splitting, and the old set's parts last until the next erasure.
- **The batch of readings** is no random sum. It works out each `R`, and refuses what the single check refuses.

## What is left

- No published proof covers the witnesses' choice of dealings, several sharings of one key, or excerpts. The witnesses can bias the key and the shares by that choice.
- Forged datagrams are not counted towards a limit, as the standards demand. The chance grows only in step with the time, from about 2⁻⁵⁷ a year, a figure that I did not derive.
- Address tokens, like the older cookies, come from the standard library's keyed hash, which promises no cryptographic strength. They last as long as the connection, and guard only against reflection.
- One resumed copy of memory repeats nonces, where the manual said two. Whoever has recorded both runs can then forge packets with those numbers, if the receiver has not seen them.

No test or judge was replaced. `signing.json` was renewed for the new `b`.
