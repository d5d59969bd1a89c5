# A test's folder was deleted under its servers

- **How it showed.** `test.TestServersOnLoopbackFoundNoSiteUnasked` passed its assertions, and then failed once in CI with "directory not empty".
- **Cause.** Go deletes all of a test's temporary folders in one clean-up, which the first `TempDir` registers. Clean-ups run last first. This test made its folders after its site, so they went while the servers still wrote to them.
- **Fix.** The rig makes a folder before it starts a site. That covers every test of the package, and the other rigs already did so or make none. No assertion or limit changed.
