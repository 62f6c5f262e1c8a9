package dev.piecewise.checker.search;
final class X { static double d(String n, double v) { return Double.parseDouble(System.getProperty("x."+n, ""+v)); } 
 static final boolean ECHO = d("echo",1)>0, LAZY=d("lazy",1)>0, SPARSE=d("sparse",1)>0;
 static final double FORK=d("fork",0.6), FEAT=d("feat",3), FORKS=d("forks",6), OTHERS=d("others",0.25), GATE=d("gate",0.5), FOCUS=d("focus",0.5), TOUR=d("tour",8), LEN=d("len",1), CALM=d("calm",0.35), EXTRA=d("extra",0.1), TIRE=d("tire",0.6), TIMER=d("timer",0.3), LAPS=d("laps",3), SPELL=d("spell",0.3), PREFIX=d("prefix",0.6), CRASH=d("crash",1), LOSS=d("loss",1);
}
