# B309: A pass outlived an edit of an XML file, or one with an old time stamp

**Found by** an independent test.

**How it showed.** `check` said `remembered` after a setting had changed, and after `cp -p` of a source file.

**Cause.** Calls outside `java/` were not looked at for inputs. The launcher, like Maven, went by time stamps alone.

**Fix.** A suite that uses the JDK's XML, or another of its packages that open things by name, is never remembered. The launcher keeps a checksum of each source, and gives a changed file the present time if a build would overlook it. Merely to start Maven would not do, since it would overlook the file too.

**Cost.** Each start of the launcher reads the sources.

**Test.** `StaleVerdictsTest.codeWithAnyOtherInputIsNeverRemembered` and `LauncherTest.anEditThatKeepsAnOldTimeStampIsBuilt`.
