#include "textflag.h"
// func prefetchLines(lines []uintptr)
TEXT ·prefetchLines(SB), NOSPLIT, $0-24
	MOVQ lines_base+0(FP), AX
	MOVQ lines_len+8(FP), CX
loop:
	TESTQ CX, CX
	JZ done
	MOVQ (AX), BX
	PREFETCHT0 (BX)
	ADDQ $8, AX
	DECQ CX
	JMP loop
done:
	RET
