# A terminal on separate machines

## Questions

On one machine, 20 servers, 800 tractors and their callers share 32 cores and one disk. The storm's worst 5 s there came from that disk, in all sites at once. So such a run cannot say whether a tail is the product's own.

1. How much longer do bystanders wait in a terminal's storm, drain and long journal than when it is calm? The aim is twice at most.
2. With ten times its events and subjects, does every promise hold, and do 48 million offline steps sync in five minutes? One machine cannot make that load.
3. How long is a subject away when a server or a rack loses power or freezes, and how soon is a site calm after all lose power?
4. What does each of 20 servers keep at the peak, beside each of 3?

That takes 20 machines of 4 cores, one of 8 for the callers, and eight of 8 for the tractors.
