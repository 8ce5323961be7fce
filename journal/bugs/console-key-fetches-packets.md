# The manual did not say that `console.pem` fetches packets

**Found by** a tester, a model that wrote none of the code.

**How it showed.** A small client with `console.pem` and the user's name "anyone" got 60 kB of a tap's kept headers. The table of keys gave `packets` to `admin.pem` alone.

**Cause.** The table was wrong. The console's `--show-packets` fetches packets, and the console never holds `admin.pem`, so nodes serve its key if it names a user. They cannot tell the console from another holder of that key.

**Fix.** The table says so. **Nodes grant what they did before.** Refusing the key would break `--show-packets`, and a limit to one connection would not stop a holder who can list them all.
A second key, or a setting of the cluster, would let an operator withhold packets from the console. That is a new feature.

**Test.** None is new, since no behaviour changed.

**Cost.** None.
