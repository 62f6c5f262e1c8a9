# B322: The guide's authority failed strict clients

**Found by** an independent test. Under `VERIFY_X509_STRICT`, the default from Python 3.13 on, clients refused the certificates that the guide makes.

**Cause.** The authority had no `keyUsage`.

**Fix.** The guide's command gives it one.

**Cost.** An authority that was made by the earlier command must be replaced for such clients.

**Test.** `CertificateLifeTest.theGuidesCertificatesPassAStrictCheck`.
