# Bugs in dams

[The journal's front page](../../README.md) says how to read these entries.

| Bug | About | Now |
|--:|---|---|
| [21](bug-21-dam-clock.md) | A dam after a step of a clock | [Fixed](../../dams/dam-time-from-the-witnesses.md) |
| [26](bug-26-dam-alarm-and-serial-gauges.md) | A dam forgets its alarm, and a serial gauge's late answer is taken | Fixed |
| [81](bug-81-dam-clock-set-back.md) | A dam's clock that was set back kept the next level good for longer | Fixed |
| [115](bug-115-paused-broker.md) | A paused MQTT broker delivers `good` after it has expired | [Fixed](../../dams/dam-time-from-the-witnesses.md) |
| [136](bug-136-dam-behind-a-replay.md) | A dam stayed blind behind a source that had booted with an old clock | Fixed |
| [140](bug-140-online-for-ever.md) | MQTT's `online` stayed `true` for a dam that was dead | Fixed |
| [170](bug-170-dam-never-asks-again.md) | A dam never got a reading that its source had called `unknown` | Fixed |
| [207](bug-207-dam-ignores-the-datum.md) | A dam's level jumped by 100 m at quality 1 | See the entry |
| [213](bug-213-vouchers-broke-earlier-dams.md) | Vouchers that named the datum broke earlier dams, and left reports unproved | See the entry |
| [290](bug-290-dam-misled-by-two-witnesses.md) | Two witnesses made a running dam take an old level for good | See the entry |
| [440](bug-440-a-dams-disk.md) | A stalled disk froze a dam, and a moved directory lost its alarm | See the entry |
| [446](bug-446-a-source-filled-a-dams-memory.md) | One source filled a dam's memory | See the entry |
| [530](bug-530-small-change-of-datum.md) | A small change of datum passed at a dam or a relay | See the entry |
| [535](bug-535-dam-forgot-its-datum.md) | A restarted dam forgot its datum | See the entry |
| [750](bug-750-new-dam-beside-old-stations.md) | An upgraded dam lost a reading at each change of roster, beside old stations. Its rule [went](../../dams/the-stations-answer-a-challenge.md) | See the entry |
| [751](bug-751-upgraded-dam-refused-its-datum.md) | An upgraded dam refused its own datum | See the entry |
| [755](bug-755-dam-lost-https-by-its-clock.md) | A dam with a wrong clock lost its `https` sources (open) | See the entry |
| [812](bug-812-old-voucher-proved-a-false-bound.md) | An old voucher proved a false bound to a dam | See the entry |
| [1166](bug-1166-a-calibration-gave-a-false-rate-of-rise.md) | A calibration gave the dam a false rate of rise | See the entry |
| [1167](bug-1167-mqtt-repeated-an-old-rate-of-rise.md) | MQTT put an old rate of rise beside fresh brackets | See the entry |
| [1230](bug-1230-two-dams-share-one-datum.md) | A dam took its neighbour's new datum for its own | See the entry |
| [1231](bug-1231-a-dams-epoch-went-back.md) | A dam's epoch and level went back when it learned the time better | See the entry |
| [1232](bug-1232-a-source-evicted-waiting-reports.md) | One lying source cost a dam the first epoch of a calibration | See the entry |
| [1330](bug-1330-a-dead-name-server-blinded-a-dam.md) | A dead name server blinded a dam | See the entry |
| [1332](bug-1332-a-dead-name-server-hid-the-broker.md) | A dead name server kept a dam from its broker | See the entry |
| [1333](bug-1333-a-broker-with-only-qos-0.md) | A broker that allows only QoS 0 got no level | See the entry |
| [1334](bug-1334-the-cache-held-back-a-voucher.md) | The cache held a new voucher back from a dam | See the entry |
| [1336](bug-1336-a-key-file-raised-the-alarm.md) | A key's file raised the dam's alarm | See the entry |
| [1440](bug-1440-a-rollback-forgets-the-datum.md) | A dam that is rolled back forgets its datum | See the entry |
| [1441](bug-1441-a-renamed-dam-passes-over-a-damaged-voucher.md) | A renamed dam passes over its damaged voucher | See the entry |
| [2222](bug-2222-a-hung-relay-behind-the-cache-costs-two-epochs.md) | A hung relay behind the cache costs a dam two epochs | See the entry |
| [2622](bug-2622-no-level-over-tls-and-a-satellite.md) | A dam behind a satellite never gets a level over TLS | See the entry |
| [2623](bug-2623-a-dam-fills-its-own-narrow-link.md) | A dam fills its own narrow link with vouchers that it gives up | See the entry |
| [2624](bug-2624-no-second-stream-after-a-missed-epoch.md) | A dam opens no second stream after a missed epoch | See the entry |
| [2631](bug-2631-a-hung-relay-delays-a-dams-start.md) | A hung relay behind the cache delays a dam's start | See the entry |
| [2800](bug-2800-a-new-stream-takes-a-dead-idle-connection.md) | A dam's new stream takes a dead idle connection | See the entry |
| [2801](bug-2801-a-lost-request-costs-a-dam-ten-seconds.md) | A lost request costs a dam 10 s | See the entry |
| [2802](bug-2802-reports-overtake-latest.md) | A far dam shows quality 6 in a healthy reach after its stream opens | See the entry |
| [2803](bug-2803-a-far-dam-cannot-connect-to-a-name-with-three-addresses.md) | A dam behind a satellite cannot connect to a name with three addresses | See the entry |
| [2804](bug-2804-a-far-dam-does-not-stop-on-a-wrong-key.md) | A far dam does not stop on another reach's key | See the entry |
| [2806](bug-2806-a-source-without-the-time-fills-a-narrow-link.md) | A source that cannot tell the time fills a dam's narrow link | See the entry |
