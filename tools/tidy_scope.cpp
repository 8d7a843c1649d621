// A plugin for clang-tidy. Version 14 matches every check against all of the standard library and
// GoogleTest, in each file, and then discards what it found there. This keeps it to our code,
// which halves its time. journal/ci-speed.md compares the findings with and without it.

#include <clang/AST/ASTConsumer.h>
#include <clang/AST/ASTContext.h>
#include <clang/Basic/SourceManager.h>
#include <clang/Frontend/FrontendPluginRegistry.h>

namespace {

// bugprone-forward-declaration-namespace compares our declarations with the libraries' classes.
void add_classes(clang::Decl* declaration, std::vector<clang::Decl*>& scope) {
  if (declaration->getKind() == clang::Decl::CXXRecord) {
    if (declaration->getLexicalDeclContext()->isFileContext()) scope.push_back(declaration);
  } else if (llvm::isa<clang::NamespaceDecl, clang::LinkageSpecDecl>(declaration)) {
    for (clang::Decl* inner : llvm::cast<clang::DeclContext>(declaration)->decls()) {
      add_classes(inner, scope);
    }
  }
}

class Scope : public clang::ASTConsumer {
  void HandleTranslationUnit(clang::ASTContext& context) override {
    std::vector<clang::Decl*> scope;
    for (clang::Decl* declaration : context.getTranslationUnitDecl()->decls()) {
      if (context.getSourceManager().isInSystemHeader(declaration->getLocation())) {
        add_classes(declaration, scope);
      } else {
        scope.push_back(declaration);
      }
    }
    context.setTraversalScope(scope);
  }
};

class Action : public clang::PluginASTAction {
  std::unique_ptr<clang::ASTConsumer> CreateASTConsumer(clang::CompilerInstance&,
                                                        llvm::StringRef) override {
    return std::make_unique<Scope>();
  }
  bool ParseArgs(const clang::CompilerInstance&, const std::vector<std::string>&) override {
    return true;
  }
  ActionType getActionType() override { return AddBeforeMainAction; }
};

const clang::FrontendPluginRegistry::Add<Action> kRegistration("tidy-scope",
                                                               "Skips system headers");

}  // namespace
