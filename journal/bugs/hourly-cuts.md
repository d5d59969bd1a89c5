# Some hours had no backup

**Found** by a model's reading of the code.

**Cause.** Only each series' last point could be kept for its hour, and a large site's series lasts for hours.

**Fix.** The last point of each hour is kept, whatever its series.

**Cost.** Up to 24 more small objects.

**Tests.** `backup.TestASeriesThatLastsForHoursKeepsACutOfEach`.
