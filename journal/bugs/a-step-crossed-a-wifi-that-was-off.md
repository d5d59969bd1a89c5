# A step crossed a Wi-Fi that was off

- **Found by** CI, on a loaded machine. `test.TestConsoleReachesEveryProvisionalEntry` waited in vain for 120 rejected steps. The first of them was in the journal.
- **Cause.** The Wi-Fi of the demo and the tests is a relay. Turning it off only told another goroutine to close the connections, so a step that was recorded next could still cross.
- **Fix.** The relay writes nothing once it is off. The test is unchanged.
- **Cost.** None outside that relay.
- **Test.** `devcluster.TestNothingCrossesOnceTheWiFiIsOff` failed in ten of ten runs without it.
