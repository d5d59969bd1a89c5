# Slow tractors could starve the others of credit

- **Found by** a model's reading, and then shown by a test of the budget alone.
- **Cause.** Credit counted as out from its grant, and the first in line always got it again. A tractor whose upload took a minute to arrive held it all that time, and the limit rises only while commands come.
- **Fix.** One that spends none for a second goes to the back of the line. It keeps its credit, which counts again once it is spent.
- **Cost.** Late uploads that arrive together can pass the limit, by four for each such tractor at most.
- **Test.** `relay.TestSlowTractorsAtTheFrontStarveNoOthers`.
