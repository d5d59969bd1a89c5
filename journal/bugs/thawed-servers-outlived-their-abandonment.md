# Servers that were only frozen saved steps after their abandonment

**Found by** a model's reading of the code, and shown by a model on real processes. The manual requires them to be stopped, but a frozen server looks the same.

**How it showed.** Two of three servers were frozen, abandoned and thawed. For up to half a second they acknowledged steps, 7 and 119 in two of nine runs, which the survivor's history then replaced.

**Cause.** They were still a quorum, and their leaders still led. Only a restart made a replica ask the others.

**Fix.** A leader saves nothing and confirms no read while a server that it hears reports more forced recoveries of its group. After a freeze of 3 s, which is shorter than an abandonment, a server's leaders also wait until every other server has answered a roll call, or for 3 s.

**Not taken.** Treating a thaw as a restart would stop a site of three for good whenever a server is frozen while another is dead.

**Cost.** While a server is dead, one that thaws saves nothing as a leader for 3 s. The Raft loop reads the uptime in each pass.

**Test.** `node.TestServersThatWereFrozenThroughTheirAbandonmentAcknowledgeNothingThatIsLost`.

**What is left.** Abandoned servers that run and cannot hear a survivor go on. They cannot tell that from the death of the others, which a site must outlast. [No system could](abandoned-servers-went-on-by-themselves.md#what-no-system-could-avoid).
