# Lookups in SeaweedFS took minutes

**Found** by a model's black-box run. A later run on real processes found the cause: 48 lookups a second with text events, and 765 with binary ones.

**Cause.** SeaweedFS gzips a chunk of the SDK's default type if it begins like text, and inflates all 8 MiB for each small read.

**Fix.** Objects get a type of their own.

**Left.** Objects that are already stored stay slow until they are written again.

**Cost.** Not measured.

**Tests.** `s3.TestAnObjectHasATypeThatNoStoreTakesForText`.
