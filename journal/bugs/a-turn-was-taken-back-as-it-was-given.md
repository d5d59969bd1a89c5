# A destination's turn was taken back as it was given

- **Found by** a model's count of how near the executor's tests come to their limits, under the race detector.
- **How it showed.** A first call behind 500 slow destinations waited 0.35, 0.65 or 0.95 s. One step more would have failed its test, which allows 1 s.
- **Cause.** Each 100 ms a destination drops the offers that no subject has taken, and with them its turn. If that fell just after the turn was given, the destination joined the line again.
- **Fix.** A new turn counts as movement, so it lasts for a whole period. The wait was then 0.35 s in 60 runs of 60.
- **Cost.** A busy subject can hold a turn for 100 ms longer.
- **Test.** `executor.TestAFirstCallDoesNotWaitForThoseOfHundredsOfSlowDestinations`, which showed the longer waits only by chance, and was never seen to fail.
