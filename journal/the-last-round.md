# The last round: what was checked, and what was not

Reviews of the last release found bugs 1 to 63. Testers who had written none of the code then ran the mended programs as separate processes, and found most of 64 to 99.
Each has [its entry](README.md#bugs), with its cost.

**Most first fixes were broken by the next reader.** That was so for 4, 7, 8, 10, 13, 15, 19, 44, 46 and 50, and then for the fixes of 23, 66, 68, 69, 70, 78, 79, 82, 83, 84, 86, 91, 92 and 94.
No tester has yet come back from the consensus or the keys with nothing. So expect more there.

| Somebody else tried to break the fix | Bugs |
|---|---|
| By reading, or by their own tests only | 1, 3, 6, 12, 27, 30, 32, 33, 49, 57, 88, 89, 96, 97 |
| In the simulator only | 23, 92 |
| Not at all | 37, 55, 58, 62, 98, 99, and the last part of 15 and 21 |
| On real processes | The rest |

**Fuzzing.** On 4c8f7f8, `reach` and `siege` each ran for half an hour with no crash, on 3,362 and 16,068 inputs. `witness` found [bug 97](bug-97-stale-attempts.md), and `station` [bug 98](bug-98-overdue-overflow.md).
On 602eb38, `station` found [bug 99](bug-99-page-before-pin.md) after 31,197 inputs. It has not yet had a clean half hour.

**Fresh seeds.** 1,665 from 20270106, with 122,833 epochs, on 879a503. They found [bug 94](bug-94-held-stations.md) and [bug 96](bug-96-overtaken-positions.md).
One of CI's seeds, 482, signed out of range on de39651. Its stations had heard no witness, so they reported only at 3.96 s, and the judge still counted those reports as in time. Since bug 94's fix such stations do not decide, and it passes.

**Not done.** A million fresh epochs, `scripts/slow-tests`, the campaign's tiers beyond `ci`, and the full basin. `scripts/safeguards` last took out every safeguard at c6bbe1e.
