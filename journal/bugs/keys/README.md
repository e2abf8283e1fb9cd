# Bugs in foundings, shares and erasures

[The journal's front page](../../README.md) says how to read these entries.

| Bug | About | Now |
|--:|---|---|
| [1](bug-01-decoy-dealings.md) | Decoy dealings | Fixed |
| [2](bug-02-retire-loses-the-key.md) | `retire` erased the only good sharing | Fixed |
| [3](bug-03-foreign-erasure-order.md) | An order that named another reach's sharing erased every share | Fixed |
| [10](bug-10-silent-founders.md) | A founder's silence counted as consent | Fixed |
| [30](bug-30-one-host-has-every-secret.md) | After `init --hosts`, any one host had the whole key | Fixed |
| [31](bug-31-spent-keys.md) | A decryption key that opens older dealings | Fixed |
| [33](bug-33-departed-dealer.md) | A complaint of a dealer that has left | Fixed |
| [44](bug-44-old-shares-stay.md) | One liar keeps old shares alive | [Fixed](../../keys/orders-enacted-by-the-log.md) |
| [46](bug-46-small-openings.md) | Five small openings | Fixed |
| [48](bug-48-pleading-liars.md) | Pleading liars on shared processors | A [limit](../../../docs/known-issues.md) |
| [49](bug-49-erasures-hold-up-swaps.md) | Erasures that hold up a swap | Fixed |
| [50](bug-50-wiping-parts.md) | Erasing a pile of sharings stalls the witnesses | Fixed |
| [62](bug-62-resumed-copies.md) | A station resumed from a copy of its memory | [Narrowed](../../keys/nonces-and-copies.md); the rest is a [limit](../../../docs/known-issues.md) |
| [72](bug-72-roster-before-the-founding.md) | After a roster that came before the founding, no founder could be left out | Fixed |
| [74](bug-74-founders-lost-disk.md) | A founder's word counted for ever after its disk was gone | Fixed |
| [84](bug-84-dead-branch.md) | The longer branch of a forked log lost the key | Fixed |
| [85](bug-85-the-old-pin.md) | A reach that was commissioned anew kept the stolen key, and made no other | Fixed |
| [89](bug-89-founder-that-nobody-names.md) | A founder held the founding up, and nobody named it | Fixed |
| [90](bug-90-stations-wipe-at-once.md) | Stations wiped a whole pile of sharings in one step | Fixed |
| [104](bug-104-key-of-a-dead-branch.md) | A key that was drawn on a dead branch outlived erasures | Fixed |
| [105](bug-105-pleas-while-a-swap-waits.md) | No share was given while a swap waited for its date | Fixed |
| [106](bug-106-rosters-restart-the-cycle.md) | A run of rosters kept the oldest sharing from dealing | Fixed |
| [116](bug-116-parts-left-behind.md) | A witness's swap threw away the parts of stations that were down | A [limit](../../../docs/known-issues.md) |
| [122](bug-122-leavers-old-disk.md) | A leaver whose old disk was put back kept its share | Fixed |
| [131](bug-131-wrapped-parts-wiped.md) | One swap wiped the wrapped parts of a witness that was down | Fixed |
| [132](bug-132-old-part-wiped.md) | A witness wiped an old part because it alone held newer ones | Fixed |
| [133](bug-133-parts-wiped-without-a-record.md) | A witness that had lost its newest record wiped its parts | Fixed |
| [149](bug-149-honest-pleas.md) | An honest station's pleas were rationed like a liar's | A [limit](../../../docs/known-issues.md) |
| [150](bug-150-one-part-too-many.md) | A witness's removal left too few parts of a share that was confirmed | Fixed |
| [300](bug-300-false-record-outlives-the-truth.md) | A record by former witnesses' keys stopped a station for good | See the entry |
| [303](bug-303-wiped-word-replayed.md) | A station's word of wiped shares could be replayed after a recovery | See the entry |
| [407](bug-407-a-leaver-kept-its-identity.md) | A leaver kept its identity, on disk or in memory | See the entry |
| [464](bug-464-a-witness-passed-on-past-keys.md) | A lying witness could pass on past keys without limit | See the entry |
| [503](bug-503-ceremonies-that-did-not-give-way.md) | Liars' ceremonies did not give way to the epoch | See the entry |
| [533](bug-533-station-trusted-former-witnesses-first.md) | A station trusted former witnesses without asking its relays | See the entry |
| [564](bug-564-plans-without-dealers.md) | A share waited behind plans that could not succeed | See the entry |
| [593](bug-593-identity-left-in-memory.md) | A leaver's identity stayed in its memory | See the entry |
| [601](bug-601-runbook-left-parts.md) | The runbook left a removed witness's parts on its disk | See the entry |
| [604](bug-604-parts-wiped-with-a-damaged-mark.md) | A witness with a damaged mark wiped its spare parts, and the key was lost | See the entry |
| [726](bug-726-parts-wiped-without-a-pin.md) | A witness without its mark and pinned key wiped its spare parts | See the entry |
| [813](bug-813-liars-starved-every-ceremony.md) | Liars kept every ceremony from starting | See the entry |
| [1010](bug-1010-a-level-in-mid-rebuild.md) | Liars set a level in the middle of a rebuild | See the entry |
| [1012](bug-1012-leavers-lost-just-after-a-shrink.md) | Leavers that were lost just after a shrink took the key along | See the entry |
| [1041](bug-1041-replaced-authority-passes-after-a-closing.md) | A replaced authority's key passed for the present one | See the entry |
| [1600](bug-1600-heir-of-a-dropped-seat-ignores-its-table.md) | Heirs of dropped seats ignored their tables, and a level 300 m off was signed | See the entry |
| [1602](bug-1602-rebuild-after-a-growth-is-refused.md) | A rebuild just after a growth was refused for a false reason | See the entry |
| [1700](bug-1700-no-warning-of-a-dropped-seats-raw-heir.md) | No warning said that the heirs of dropped seats would report raw stages | See the entry |
| [1886](bug-1886-no-warning-of-a-vacant-seats-raw-newcomer.md) | No warning says that a vacant seat's newcomer will report raw stages | See the entry |
| [1829](bug-1829-a-dropped-seat-did-not-fit.md) | A resize could drop seats that no longer fitted back in | See the entry |
| [2120](bug-2120-witnesses-that-all-lie-made-up-shares.md) | Witnesses that all lie could make up shares | See the entry |
| [2121](bug-2121-an-old-reachs-emptied-founder.md) | An emptied founder of an old reach got no share | See the entry |
| [2300](bug-2300-an-order-waives-the-founders-proof.md) | An order for wire version 12 waived the founders' proof | See the entry |
| [2320](bug-2320-one-seed-judged-pleading-liars.md) | One seed judged the cost of pleading liars | See the entry |
| [2640](bug-2640-an-erasure-during-a-trial-leaves-the-share.md) | A station confirms an erasure during a trial on a copy, and keeps its share | See the entry |
